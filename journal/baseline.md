# Baseline

The first end-to-end version is commit 351cd6dd1884a607ffcf233e1fc68fc5f03b1ea8, tagged `baseline`.
