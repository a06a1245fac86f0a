"""The stated limits on input."""

MAXIMUM_FORMULA_LENGTH = 10_000
MAXIMUM_PARAMETER_COUNT = 2_000
MAXIMUM_DESIGN_SIZE = 500_000  # operators and constants in the expressions of all columns
MAXIMUM_LEVEL_COUNT = 2_000  # a factor with more is wide
MAXIMUM_WIDE_LEVEL_COUNT = 100_000
MAXIMUM_BORDER_SIZE = 12_000_000  # the levels of all wide factors times the other parameters
MAXIMUM_GRAPH_PAIR_COUNT = 800_000
MAXIMUM_KEY_COUNT = 1_000_000  # of a lookup table
MAXIMUM_TABLE_COLUMN_COUNT = 100
MAXIMUM_TABLE_FILE_BYTES = 256 * 2**20
MAXIMUM_ATTACHMENT_COUNT = 100  # the graphs, tables and components of a model
MAXIMUM_ATTACHMENT_BYTES = 32 * 2**20  # compressed, of all attachments of a model
MAXIMUM_UNPACKED_ATTACHMENT_BYTES = 128 * 2**20  # of one
MAXIMUM_LABEL_LENGTH = 1_000
MAXIMUM_LABEL_BYTES = 128 * 2**20  # in memory, of all factors of a job: about a million labels
MAXIMUM_ROUND_COUNT = 200
MAXIMUM_UNFINISHED_JOB_COUNT = 1_000
MAXIMUM_MESSAGE_BYTES = 128 * 2**20
MAXIMUM_REQUEST_BYTES = 32 * 2**20
MAXIMUM_FIT_REQUEST_BYTES = 128 * 2**20  # of a request that may have models and saved fits
MAXIMUM_DELIVERY_CHANGE_COUNT = 4_000_000  # in all delivery files of one commit
MAXIMUM_DELIVERY_BYTES = 2**30  # the same
MAXIMUM_UPLOAD_BYTES = 4 * 2**20  # of each segment in which a delivery file is uploaded
DEFAULT_MAX_DELIVERY_RATIO = 1.5  # of a job that sets only `max_rate_change`
