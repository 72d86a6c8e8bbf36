package httpserver

import (
	"net/http"
	"time"
)

// refreshDate formats the Date header line. The sweep calls it, so that a response reads no clock.
func (s *Server) refreshDate() {
	line := []byte("Date: " + time.Now().UTC().Format(http.TimeFormat) + "\r\n")
	s.dateLine.Store(&line)
}
