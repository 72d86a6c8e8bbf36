# A downgrade to 0.3.0 loses its saved results

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** After an upgrade and the documented downgrade, 10 of 10 billed results that 0.3.0 had saved got `result_expired`.
- **Cause:** The first start of a newer worker moves the file to `legacy-results-*/`, where 0.3.0 does not look. The move must stay, because it keeps [other clusters](legacy-results-taken-by-another-cluster.md) from loading the file.
- **Fix:** A step of the downgrade moves the file back. It also removes the markers, which would keep workers that share a directory from loading the file at the next upgrade. With the released 0.3.0 binary, 0 of 10 results are lost, and 0 of 20 after a second upgrade.
- **Cost:** one manual step. 0.3.0 counts the time of the upgrade toward `--result-retention`, as it does any stop.
- **Test:** `TestDocumentedDowngradeRestoresTheLegacyResultFile`, which runs the manual's command.
