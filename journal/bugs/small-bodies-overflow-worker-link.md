# Small bodies had no flow control on the link to a worker

- **Found by** a review (by a model) of the journal and the documents.
- **Symptom.** 2,000 bodies of 15 kB, sent at about twice the rate of a link of 20 Mbit/s, delayed another tenant's requests by up to 6.1 s.
  An earlier run of 10,000 at once failed 3,403 tickets; that run was not repeated.
- **Cause.** Only bodies of 16 KiB or more had a window. The others were written at once, however much was unsent.
- **Fix.** A ping already followed each 64 KiB of small bodies. While four pings are unanswered, a small body joins the queue of the large ones, which priorities and tenants share.
  In the same run on real processes the other tenant waited at most 0.56 s.
- **Cost.** Under such a backlog a body takes two more frames. Up to 256 KiB of small bodies, beside the window of blocks, can still be ahead of a request.
- **Test.** `TestSmallBodiesKeepTheQueueShort`.
