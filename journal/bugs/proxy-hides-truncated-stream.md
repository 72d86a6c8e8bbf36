# Behind the shipped proxies, a truncated stream looked complete

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** Through HAProxy with the suggested `alpn h2,http/1.1`, openai-go got 5 of 40 billed tokens and no error when the gateway was killed. `curl --http1.0` through nginx also exited 0.
- **Cause.** HAProxy closes an HTTP/2 stream whose headers were sent with an empty final DATA frame (`h2_do_shutw`, read in older versions; measured on 2.6.12). nginx forwarded HTTP/1.0 as HTTP/1.1, which bypassed the gateway's refusal of such streams.
- **Fix.** HAProxy offers only HTTP/1.1, and answers HTTP/2 with 505, which covers prior knowledge and an old `bind` line. It cannot refuse only streams, since that field is in the body. nginx forwards HTTP/1.0 as HTTP/1.0.
- **Test.** `TestHAProxyShowsNoTruncatedStreamAsComplete`, `TestNginxPreservesTheClientsHTTP10Version`. openai-go now gets `unexpected EOF`.
- **Cost.** Clients of HAProxy lose HTTP/2, also on newer versions, which were not tested. With a body of 2 MB, curl saw a stream reset instead of the 505.

What curl reported before the fix, when a stub closed or reset the connection within the body:

| Proxy | Client | With `Content-Length` | Stream |
|---|---|---|---|
| HAProxy 2.6.12 | HTTP/1.0 | Error | The gateway refuses it |
| | HTTP/1.1 | Error | Error |
| | HTTP/2 | Error | **Success** |
| nginx 1.22.1 | HTTP/1.0 | Error | **Success** |
| | HTTP/1.1, HTTP/2 | Error | Error |
