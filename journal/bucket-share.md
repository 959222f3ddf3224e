# Sharing the bucket

At the peak on 18 machines, moves and builds took three quarters of the bucket, and up to 39 requests in 100 were hedges. A node gave way only to its own lookups. It now reads the
store's queue from its small requests (`StoreQueue`), and background work, spare copies and hedges each follow that (`Share`).
