# Where the main job's time goes

## The question, before the run

Nothing has run on more than 200 separate machines, and one machine cannot show 640,000 real flows. On 800 machines, how far is the exchange in
waves from the links' limit, and is the rest computing, a long tail, or waiting? The answer decides what the new exchange must do best.
