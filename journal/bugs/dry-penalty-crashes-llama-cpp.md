# The DRY penalty on a forced repetition crashed llama.cpp

- **Found by** the model that fixed the worker's sampling ranges.
- **Symptom.** A `const` of 300 equal characters aborted llama.cpp with the usual `dry_multiplier` of 0.8 and `min_p: 0`.
- **Cause.** The server bounds the power of `dry_base` by the largest float, but not its product with `dry_multiplier` or its quotient by the temperature.
  The only allowed token's logit became minus infinity, like those of the masked tokens, and one of them was sampled.
- **Fix.** With constrained output and DRY, the worker raises `min_p` to 1e-30, which removes the masked tokens before the temperature applies. It lowers `dry_multiplier` to the largest value whose penalty stays finite.
  It takes the server's defaults for these fields from `/props`. A `dry_base` above 10,000 is refused.
- **Cost.** With the default base, a multiplier above 1.35 acts as 1.35 in such a request; for other bases the limit is between about 1 and the base. A server whose `--samplers` has no `min_p` before `temperature` is not protected.
- **Test.** `TestRepetitionPenaltyOnAForcedOutputKeepsLlamaCppLive`, `TestUsualDRYFieldsAreForwardedUnchanged`.
- **Related.** Another independent tester (a model) crashed the server with `dry_base: 1e39` and an ordinary schema. The range of that field refuses it: `TestLlamaServerSurvivesSamplingFieldsBesideASchema`.
