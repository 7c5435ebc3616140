# Untried leads in the fixes of format 3

Independent testers (models) read these in the code, or saw them once. None has been examined further.

| Part | Lead |
|---|---|
