# A token outside Latin-1 left the dashboard without a sign-in form

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** The page showed "Unreachable", also after a reload.
- **Cause.** `fetch` throws the same error for an invalid header as for a network failure.
- **Fix.** The page checks the token, and signs out.
- **Cost.** None.
- **Test.** `TestDashboardInChromium`.
