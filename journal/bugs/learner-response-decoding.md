# Decoding a learner's response occupied a guard's cores

- **Found by:** an independent tester (a model) of floors.
- **Symptom:** After 1 s of responses with one column in 340,000 packed fields, the median admission took 48 to 60 ms longer for 10 s.
- **Cause:** protobuf-go copies a column for each of its packed fields (`growUint32Slice`), which is quadratic.
- **Fix:** The guard counts the packed fields first, and closes the stream above 64. The same case now adds -0.6 ms.
- **Cost:** One more copy and scan of each response, which was not measured.
- **Test:** `TestResponseWithTooManyPackedFieldsIsNotDecoded`.
