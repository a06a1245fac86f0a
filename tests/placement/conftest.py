from tests.support.commits import dataset as dataset
