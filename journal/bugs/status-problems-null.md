# A healthy status had `"problems": null`, which broke the dashboard

- **Found by** the browser tests, before a release.
- **Cause.** The check for stalled commits joined the lists with `slices.Concat`, which returns nil for empty ones.
- **Fix.** The list is never nil.
- **Test.** `TestDashboardInChromium`.
