package scenario

// worldwideName in place of a list of regions stands for worldwideRegions.
const worldwideName = `"worldwide"`

const worldwideRegions = `[
	{"name": "us-east", "weight": 25, "rtt_ms": [25, 70, 90, 200, 180, 130]},
	{"name": "us-west", "weight": 12, "rtt_ms": [70, 20, 150, 130, 170, 180]},
	{"name": "europe", "weight": 35, "rtt_ms": [90, 150, 20, 230, 170, 210]},
	{"name": "asia-east", "weight": 15, "rtt_ms": [200, 130, 230, 40, 75, 290]},
	{"name": "asia-south", "weight": 9, "rtt_ms": [180, 170, 170, 75, 30, 320]},
	{"name": "south-america", "weight": 4, "rtt_ms": [130, 180, 210, 290, 320, 35]}
]`
