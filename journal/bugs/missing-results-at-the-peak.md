# Billed results were missing in runs at the peak

- **Found by:** a review (by a model) of the journal.
- **Symptom:** `scenarios/corvane.yaml` had more `result_expired` and `result_unavailable` with 0.3.0 than with 0.2.0.
- **Cause:** Probably the scenario's crash of a quarter of the workers, which may lose results. On 0.3.0 at 3,600 requests/s, with 20% asynchronous
  requests and a killed leader and gateway, one run with that crash had 6 of each code, and one without it had none. Both had about 151,000 responses with status 200.
- **Not shown:** The rise at 180,000 requests/s was not measured again. A collapsed gateway would leave more results unfetched at the crash.
- **Test:** `floorguard bench` fails a run in which an undelivered result is `result_expired` although its worker did not crash.
