# Unary responses differed from the server's own (partly open)

- **Found by** a model's review of the journal and the docs, and an independent tester (a model) of model servers.
- **Symptom.** Responses lacked final characters, white space or error messages, or had extra fields. An output for which llama.cpp answers 500 was billed.
- **Cause.** Unary requests ran as streams if a probe of four tokens showed no difference, and nearly always on llama.cpp.
- **Fix.** The probe is gone, and unary requests stay unary. **Open:** llama.cpp does not stop a closed unary request while another streams, and reports one choice's usage. Preemptible requests and several choices therefore still need a stream, which omits the withheld bytes.
- **Test.** `TestUnaryResponsesAreTheServersOwn`, `TestLlamaCppResponsesEqualTheServersOwn`. Expected to fail: `TestPreemptibleUnaryResponseOfLlamaCppKeepsItsEnd`.
- **Cost.** A slow worker shows later, because unary tokens are hidden. On llama.cpp, a cancelled or demoted conforming request can keep its slot until `max_tokens`.
