# Choosing the loads for the comparison with etcd

The first comparison used 100 tenants and 7 s runs. With the page cache, 100 tenants would make nearly every read a hit, so
the current one uses 1,000 tenants and runs of a minute.

etcd has no single best rate: its rows per core rise with the calls in flight, and so does its latency. One sweep with
100 tenants, 6 s per run, on 16 vCPUs of a shared machine:

| Calls in flight | Rows/s | Rows/s per core | Write / read p99, ms |
|---|---|---|---|
| 64 | 4,847 | 839 | 27 / 43 |
| 256 | 7,890 | 1,370 | 76 / 116 |
| 1,024 | 9,522 | 1,750 | 272 / 350 |
| 128, merged into transactions | 4,579 | 1,041 | 57 / 78 |
| 512, merged | 9,787 | 1,800 | 92 / 145 |
| 2,048, merged | 14,321 | 2,235 | 167 / 287 |

No setting met the targets of 25 and 10 ms. The comparison takes 256 calls for etcd's own client, and 1,024 for merged
transactions, where the p99 is already above 100 ms.

The first comparison also offered both systems 8,000 rows/s, where little can be batched. Tidemark stored 4.4 to 4.9 times
as many rows per core, and etcd had the lower write p99 in one round of three. That was not measured again.
