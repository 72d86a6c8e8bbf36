# The Location of the request IDs `.` and `..` did not resolve

- **Found by:** a tester (a model), as a lead.
- **Symptom:** curl requested another path.
- **Cause:** Clients remove dot segments.
- **Fix:** These two IDs go in the query parameter `request_id`.
- **Test:** `TestLookupsAndReplays`.
- **Cost:** None.
