# K890: about one in 1,000 random scenarios has a window under 98% (open)

Found by `search-faults`, on 5 of 5,500 seeds.

**Cause.** The five have [different traces](K888-failover-bugs-left-open.md). Two are understood. The video of calls on remote relays fills one queue, which no relay sheds for. And a new link with an MTU of 576 loses a quarter of its datagrams for over a second.

**What failed.** No fix has been tried.

**Tests.** `move_onto_a_link_with_a_small_mtu` and `remote_video_calls_share_a_narrowed_link` are expected to fail. The second now fails on 1 of 30 seeds, so its test searches for one.
