# Expected failures that concern clocks

Each scenario fails on 5 of 5 simulated seeds, so none became a regression test. The budgets are calculated.

| Scenario | Budget |
|---|---|
| `long_access_links_get_no_audio` | 200 ms of delay and 200 ms of reverse path exceed 399 ms. [No proof can charge less](deadline-proof.md#access-links-are-still-charged-twice) without an assertion. |
| `downloads_fill_both_access_queues` | Two full queues of 300 ms and 60 ms of delay make a packet 660 ms old, whatever the clocks. That binds only while the queues add up to over 340 ms. |
| `long_downloads_outlast_the_clock_samples` | Two full queues of 150 ms, 30 ms of delay and 24 ms of proof leave 45 ms. Drift of 200 ppm between the callers uses that in 225 s. This is no proof of impossibility, since an exchange through a shorter queue renews the bound. |
| `all_relays_reboot_with_false_clocks` | No state survives, and delays of 30/330 ms with an error of 63 ms have the timestamps of true clocks on other delays: the accepted assumption. Only a trunk without credit avoids it. |

`NtpConfirmsWallClockAfterRouteChangeButNotAgainstUnchangedRoutes` has no budget. It withholds credit by choice, because a true clock on a changed route
has the same timestamps as a false one.
