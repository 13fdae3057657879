# A connected subscriber got `72000` after its view had trailed for long

- **Showed as.** Once the view rejoined, if that was more than `subscribe_retention` later.
- **Found by.** A tester of the core, a model.
- **Cause.** A subscriber stays at the last whole commit meanwhile, and the history's floor rose past that as the commits after it aged.
- **Fix.** The floor never comes to rest within a period of trailing.
- **Cost.** A trailing view's changes are kept for as long as it trails and has a subscriber.
- **Tests.** `test_a_connected_subscriber_outlasts_a_view_that_trails_for_longer_than_its_retention`.
