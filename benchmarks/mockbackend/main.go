// Command mockbackend serves a mock of vLLM, for scenarios that need `bench --backend`.
package main

import (
	"log"
	"net"
	"net/http"
	"time"

	"github.com/spf13/pflag"

	"github.com/floorguard/floorguard/internal/testing/mockserver"
)

func main() {
	config := mockserver.Config{Dialect: mockserver.VLLM}
	address := pflag.String("listen", "127.0.0.1:8900", "the address to serve")
	pflag.StringVar(&config.Model, "model", "sim", "the model name")
	pflag.IntVar(
		&config.Slots,
		"slots",
		4096,
		"the sequences that run at once: at least the slots of all workers that use this server",
	)
	pflag.DurationVar(&config.TokenInterval, "token-interval", 20*time.Millisecond, "the time for each generated token")
	pflag.Parse()
	if config.Slots < 1 {
		log.Fatalf("--slots must be at least 1, got %d", config.Slots)
	}
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("serving http://%s", listener.Addr())
	log.Fatal(http.Serve(listener, mockserver.New(config)))
}
