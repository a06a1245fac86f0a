# Which frame a result is of

`compare` tested fits to different frames, since every frame has the same block id. A hash of the whole frame
would end the test whenever a user adds a column between two fits, so a result has a hash of each column that it
read. On 8 million rows and 7 columns, that adds about 0.3 core-seconds to a fit of 0.8, divided among its threads.
A hash of the stored bytes would be faster, but depends on the types and on the number of cores.
