# Open: `report` counts no delay in or after a response's write

- **Found by** a review (by a model) of the journal and the docs.
- **Symptom.** A link held a response for 3.3 s. Its deadline was 3 s, and its complete row had no late request.
- **Cause.** A gateway takes a request's time as it hands the response to its connection.
- **Why it stays.** After the write, a slow link and a client that reads late look the same to the gateway, and a proxy acknowledges what it has not forwarded. Counting both would let a tenant make its own requests late, and claim a missed SLA.
  A pause of the gateway between that reading of its clock and the write could be counted, with a second reading after the write. That was not attempted.
- **Test.** `TestResponseThatIsDelayedAfterItsWriteIsLate`, an expected failure.
