import numpy as np

from rokstad.drift.means import MeanTable


def test_only_complete_cells_have_a_mean_until_their_slot_is_reused():
    table = MeanTable(10, 1, 2, np.full(2, 1e6))
    table.add_runs(np.array([[0, 0, 20, 0], [1, 0, 19, 20]]), np.arange(39.0))
    np.testing.assert_array_equal(table.compute_means(), [[4.5, 24.5], [14.5, np.nan]])
    table.add_runs(np.array([[1, 20, 30, 0]]), np.ones(10))
    np.testing.assert_array_equal(table.compute_means(np.array([0])), [[np.nan, 1.0]])
