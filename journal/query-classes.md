# Classes of queries, and shedding in the client
