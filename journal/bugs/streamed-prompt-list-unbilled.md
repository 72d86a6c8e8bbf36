# An invalid last prompt made a streamed list free

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** On llama.cpp, a streamed list of prompts delivered the output of the earlier ones, failed at the last, and was not billed. A tenant could repeat that at will.
- **Cause.** The server sees a prompt only when its part is sent, and a failure is not billed.
- **Fix.** Before it sends a streamed list, the worker checks each prompt's type, token IDs and length, and has the server parse the list's JSON. An invalid list gets a 400 without output.
- **Cost.** Three short requests before each streamed list, and one for each long prompt.
- **Test.** `TestStreamedListWithAnInvalidPromptDeliversNothing`.
