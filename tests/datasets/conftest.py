from tests.support.commits import dataset as dataset
from tests.support.scanned_workers import workers as workers
