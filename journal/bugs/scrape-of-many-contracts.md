# A scrape or a status of 50,000 contracts made requests late

- **Found by:** the developer of large catalogs (a model).
- **Symptom:** On 3 cores that the whole cluster shares, a scrape of three guards with 48,000 contracts took 9.0 s, near Prometheus's default timeout of 10 s, and about 6 s of each guard's CPU time.
- **Cause:** The client library's registry checked, hashed and sorted 480,000 series. The sort alone was 60%.
- **Fix:** The guard builds those families itself, and the library only encodes them: 1.5 s, and about 0.7 s of CPU time (one run each). Twelve rounds of scrapes at 830 requests/s then made none late.
- **Still open: `status`.** It costs a guard about 1 s, half of it in JSON. With its list allocated once and one copy of the body removed, 3 of 12 pairs of calls still made 61 to 630 requests late, and the others none.
  The cause of those stalls was not traced. They are not the client's: two of the three discarded the output.
- **Test:** `TestScrapeAllocatesLittleForEachContract` (140 allocations for each contract before). `TestStatusOfFiftyThousandContractsDelaysNoRequest` is still expected to fail.
