# The preload's test held one link's chunk in the way of another's step
`PreloadIT` once waited 120 s in vain for its first link. It holds every chunk on the new server until that link has begun its round. The second link is small, and had got to its copy first.
Its held chunk kept the carriers' lock, which the first link's step needs alone. A real chunk ends in milliseconds, so the product has no such wait.

With that order forced, the test failed in the same way. It now cancels a held chunk that is in a step's way, and then passed in that order too. Its assertions are as they were.
