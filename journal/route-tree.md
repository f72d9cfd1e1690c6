# Routes at 1,000 nodes and 100,000 shards

## The question for separate machines

Virtual time charges no CPU time, and one machine cannot hold the catalogs of hundreds of nodes. Do 512 processes with 100,000 shards form,
answer `status`, take 2,000 new clients and lose a zone within the targets, and what breaks next?
